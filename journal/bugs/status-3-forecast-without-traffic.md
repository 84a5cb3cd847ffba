# status-3: "full in" counted up without traffic

## Symptom

Found by an independent tester of the status page, a model. With a server down and all traffic stopped, the page kept a red forecast.

## Cause

`FillTrend` ended a trend only after a pause as long as the whole trend.

## Fix

It ends after three times its longest step, and 5 s at least.

## Tests

`FillForecastScenarioTest.forecastEndsSoonAfterTheTraffic`.
