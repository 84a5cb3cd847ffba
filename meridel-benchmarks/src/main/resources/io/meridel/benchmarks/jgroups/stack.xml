<!-- Reliable FIFO multicast over TCP on loopback, in memory. The membership is fixed, so the stack has no failure detection. -->
<config xmlns="urn:org:jgroups">
  <TCP bind_addr="127.0.0.1"
       bind_port="${benchmark.port}"
       port_range="0"
       tcp_nodelay="true"
       buffered_input_stream_size="262144"
       buffered_output_stream_size="262144"
       bundler.max_size="256K"
       diag.enabled="false"
       use_virtual_threads="false"/>
  <TCPPING initial_hosts="${benchmark.members}" port_range="0"/>
  <pbcast.NAKACK2 use_mcast_xmit="false"/>
  <UNICAST3/>
  <pbcast.STABLE desired_avg_gossip="5s" max_bytes="16M"/>
  <pbcast.GMS print_local_addr="false" join_timeout="1s"/>
  <MFC max_credits="16M" min_threshold="0.4"/>
  <FRAG2 frag_size="250K"/>
</config>
