"""Modules of the scripts in bin."""
