file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_executable(hitless-sim ${sources})
target_include_directories(hitless-sim PRIVATE .)
target_link_libraries(hitless-sim PRIVATE hitless_node hitless_proxy CLI11::CLI11)
set_source_files_properties(main.cc PROPERTIES COMPILE_OPTIONS -O0)

# Calls to OutputGate::Hold and Barrier::Hold pass through site/defects.cc, which can plant a way round them.
set(gate_hold _ZN7hitless11replication10OutputGate4HoldERKSt7variantIJNS0_6ToPeerENS0_13ToApplicationENS0_16PerishableToPeerEEE)
set(barrier_hold _ZN7hitless11replication7Barrier4HoldERKNS_4sctp8DatagramENSt6chrono10time_pointINS_5ClockENS6_8durationIlSt5ratioILl1ELl1000000000EEEEEE)
target_compile_definitions(hitless-sim PRIVATE GATE_HOLD="${gate_hold}" BARRIER_HOLD="${barrier_hold}")
target_link_options(hitless-sim PRIVATE LINKER:--wrap=${gate_hold} LINKER:--wrap=${barrier_hold})
# And site/work_meter.cc counts the calls to the allocator.
target_link_options(hitless-sim PRIVATE LINKER:--wrap=_Znwm LINKER:--wrap=_ZdlPvm)

add_test(NAME sim.keeps_the_promises COMMAND hitless-sim --seeds 1000 --coverage
         --reach "settings: shipped" --reach-in 600)
add_test(NAME sim.keeps_the_promises_in_other_modes COMMAND hitless-sim --settings varied --seeds 1000)
add_test(NAME sim.notices_rollbacks COMMAND hitless-sim --class rollback --seeds 1000
         --reach "event: wal_rolled_back" "event: wal_unproven" "fault: arbiter rolled back past a takeover"
         "fault: both WALs rolled back by a power cut" --reach-in 4)
add_test(NAME sim.bears_an_arbiter_put_back_at_any_time COMMAND hitless-sim --class put-back --seeds 200
         --reach "fault: arbiter rolled back past a takeover")
add_test(NAME sim.keeps_a_late_standby COMMAND hitless-sim --class hitch --seeds 200)
add_test(NAME sim.survives_any_cuts_of_one_machine COMMAND hitless-sim --class cuts --seeds 512)
add_test(NAME sim.survives_any_cuts_in_other_modes COMMAND hitless-sim --class cuts --settings varied --seeds 512)
# The standby goes deaf just after the first handshake, while the primary's probes would count for nothing.
foreach(seed 2703302763 2704354927)
  add_test(NAME sim.drops_a_deaf_standby_${seed} COMMAND hitless-sim --class cuts --settings varied --mid-upgrade --seed ${seed})
endforeach()
add_test(NAME sim.lets_the_sound_node_win COMMAND hitless-sim --class splits --seeds 200)
add_test(NAME sim.leaves_a_port_that_half_works COMMAND hitless-sim --class ports --seeds 100)
add_test(NAME sim.is_hitless_whenever_it_says_protected COMMAND hitless-sim --class verdicts --seeds 150 --reach
         "verdict: crash behind a fault that it calls harmless" "verdict: crash of a sound pair")
add_test(NAME sim.finds_a_latent_fault_unasked COMMAND hitless-sim --class unasked --seeds 20 --reach
         "verdict: crash behind a fault that it calls harmless")
add_test(NAME sim.keeps_its_word_on_any_site COMMAND hitless-sim --class sites --seeds 150 --reach
         "verdict: crash behind rules that it calls harmless" "verdict: crash of a sound pair"
         "verdict: ended with the flaw standby-adoption" "verdict: ended with the flaw standby-way-in")
foreach(seed 728 905 1876 2620 4233)  # see journal/bug-drawn-sites.md
  add_test(NAME sim.keeps_its_word_on_site_${seed} COMMAND hitless-sim --class sites --seed ${seed})
endforeach()
add_test(NAME sim.known_bug_returned_machine_is_blamed COMMAND hitless-sim --class sites --shards --seed 11372
         --known-bug "a sound pair says that the standby does not reach some peers")
add_test(NAME sim.known_bug_early_crash_behind_a_rule COMMAND hitless-sim --class sites --seed 6300011732 --seeds 1
         --known-bug "stalled for")
add_test(NAME sim.known_bug_crash_after_a_switchover_in_a_storm COMMAND hitless-sim --class storms --shards
         --seed 6300004760 --seeds 1 --known-bug "stalled for")
add_test(NAME sim.bears_late_packets_of_a_former_primary COMMAND hitless-sim --stall late-packets --seeds 20 --reach
         "late: a packet of the former primary")
add_test(NAME sim.lets_nothing_hide_a_fault_from_the_verdict COMMAND hitless-sim --class guards --seeds 60 --reach
         "application: bystander attached" "event: giving_way" "fault: arbiter refuses writes" "fault: reload of one machine")
add_test(NAME sim.keeps_its_verdict_on_a_port_amid_churn COMMAND hitless-sim --class churn --seeds 200)
add_test(NAME sim.keeps_its_doubt_of_a_port_through_a_hold_down COMMAND hitless-sim --class churn --settings varied --seed 597 --seeds 40
         --reach "fault: port loses half" "fault: struck a node that was standby" "event: unfit")
add_test(NAME sim.keeps_its_doubt_of_a_port_after_a_pause COMMAND hitless-sim --class churn --settings varied --seed 4554 --seeds 40
         --reach "fault: port drops large packets" "event: giving_way")
add_test(NAME sim.compares_a_way_that_only_probes_have_tested COMMAND hitless-sim --class churn --settings varied --seed 4513 --seeds 40
         --reach "fault: way to some peers cut" "event: giving_way")
add_test(NAME sim.rejoins_by_difference COMMAND hitless-sim --class rejoin --seeds 400 --reach
         "counter: catch_ups_from_log" "event: kept_log_dropped" "counter: deliveries_reused" "counter: sends_reused"
         "counter: chunks_reused" "counter: ranges_differing" "fault: struck a node whose mate kept an earlier copy")
add_test(NAME sim.admits_a_standby_by_the_frontier_of_the_note COMMAND hitless-sim --class rejoin --shards
         --settings varied --seed 2707092214)
add_test(NAME sim.serves_peers_without_quick_failover COMMAND hitless-sim --class bare --seeds 150 --reach
         "peer: resent without quick failover")
add_test(NAME sim.serves_through_nats_and_firewalls COMMAND hitless-sim --class walls --seeds 200 --reach
         "wall: stopped a packet to a peer" "wall: rejected a heartbeat" "wall: stopped a packet to a gateway")
add_test(NAME sim.serves_one_floating_address COMMAND hitless-sim --floating --class single --seeds 100)
add_test(NAME sim.keeps_a_floating_address_through_any_cuts COMMAND hitless-sim --floating --class cuts --seeds 128)
add_test(NAME sim.has_a_witness_for_a_floating_address_on_two_networks COMMAND hitless-sim --floating --class cuts --seed 1070)
add_test(NAME sim.serves_a_floating_address_that_a_shadowing_primary_misses COMMAND hitless-sim --floating --class ports
         --settings varied --seed 300 --seeds 50)
add_test(NAME sim.survives_races COMMAND hitless-sim --class races --seeds 150)
add_test(NAME sim.survives_swarms COMMAND hitless-sim --class swarm --seeds 100)
add_test(NAME sim.survives_medleys COMMAND hitless-sim --class medley --seeds 60)
add_test(NAME sim.keeps_workers_through_several_faults COMMAND hitless-sim --class crews --seeds 150)
add_test(NAME sim.replaces_machines_with_a_spare COMMAND hitless-sim --class spares --seeds 400 --reach
         "event: displaced" "event: spool_replaced" "fault: hand-back" "spare: took its own side")
add_test(NAME sim.delivers_spools_through_faults COMMAND hitless-sim --class spools --seeds 200 --reach
         "application: release" "spool: piece fetched" "spool: releases passed on" "spool: call from a spare"
         "spool: waits for a machine")
# A displaced node spools an ended lineage too, and then returns to the live one.
add_test(NAME sim.replaces_one_spool_of_several COMMAND hitless-sim --class spares --settings varied --seed 2210146319 --seeds 250
         --reach "event: spool_replaced")
# A lone primary wakes after its mate has begun another lineage, and its twin reads a spool last.
add_test(NAME sim.flags_a_spool_behind_a_stale_primary COMMAND hitless-sim --class multiple --settings varied --seed 3108502895 --seeds 150
         --reach "fault: pause" "event: lineage_ended" "application: late spool")
# A former primary's probes meet an association id that its successor has given to another peer.
add_test(NAME sim.tells_apart_two_peers_of_one_id COMMAND hitless-sim --class medley --settings varied --seed 770002152 --seeds 40
         --reach "event: giving_way" "event: wrong_tag")
add_test(NAME sim.shares_among_workers COMMAND hitless-sim --class workers --seeds 150 --reach
         "application: resumed an association from its checkpoint" "application: send dropped by a deposition")
add_test(NAME sim.keeps_the_table_of_a_relay COMMAND hitless-sim --class relays --seeds 150 --reach
         "application: resumed with a table" "application: told of another's change" "application: table in a spool"
         "application: send on another's association")
add_test(NAME sim.proxies_through_faults COMMAND hitless-sim --class proxy --seeds 200 --reach
         "proxy: request repeated" "proxy: opening replayed" "proxy: Reset acknowledged" "proxy: message set aside"
         "proxy: unread message found among the copies" "proxy: close passed on" "proxy: handshake refused"
         "proxy: accept queue full" "proxy: copies spared")
add_test(NAME sim.bears_any_legal_timers COMMAND hitless-sim --class timers --seeds 100)
add_test(NAME sim.stops_without_losing_a_copy COMMAND hitless-sim --class stops --seeds 300 --reach
         "event: saving" "event: stopping_as_primary" "stop: left as standby" "stop: left as catching-up")
add_test(NAME sim.stops_without_losing_a_copy_in_other_modes COMMAND hitless-sim --class stops --settings varied --seeds 300
         --reach "event: saving" "event: stopping_as_primary" "stop: left as standby" "stop: left as catching-up")
add_test(NAME sim.bears_a_bad_disk_without_the_arbiter COMMAND hitless-sim --class outage --seeds 150 --reach
         "outage: WAL written again")
add_test(NAME sim.keeps_every_sack_with_the_shipped_settings COMMAND hitless-sim --class disks --settings shipped
         --seeds 150 --reach "disk: unsynced tail torn")
add_test(NAME sim.keeps_every_sack_on_one_of_two_disks COMMAND hitless-sim --class disks --settings varied --seeds 250
         --reach
         "both down: the primary resumed" "both down: the standby resumed" "both down: restarted after a boot"
         "disk: unsynced writes reordered"
         "disk: unsynced tail torn" "event: wal_awaited" "event: wal_given_up")
add_test(NAME sim.survives_a_crash_in_failsafe_mode COMMAND hitless-sim --class failsafe --seeds 150 --reach
         "event: failsafe_ended")
add_test(NAME sim.bears_two_resets_of_the_arbiter COMMAND hitless-sim --class resets --seeds 200 --reach
         "fault: former arbiter back" "fault: arbiter reset again under one identity")
add_test(NAME sim.begins_no_lineage_upon_a_former_record COMMAND hitless-sim --class resets --settings varied --seed 800001121 --seeds 40
         --reach "fault: pause as the record is restored" "event: lineage_ended")
add_test(NAME sim.spools_nothing_as_exact_upon_a_former_record COMMAND hitless-sim --class resets --settings varied --seed 591 --seeds 40
         --reach "fault: pause as the record is restored" "application: inexact spool")
add_test(NAME sim.keeps_the_standby_and_the_3_s_through_surges COMMAND hitless-sim --class surges --seeds 130 --reach
         "load: a slow link was shown")
add_test(NAME sim.keeps_every_association_through_storms COMMAND hitless-sim --class storms --seeds 60 --reach
         "load: packets waited" "event: starved" "event: overloaded")
add_test(NAME sim.known_bug_storms_on_slow_cores COMMAND hitless-sim --class slow-cores --seeds 60
         --known-bug "packets go on waiting for longer than the peers' timers")
add_test(NAME sim.known_bug_choked_link COMMAND hitless-sim --class chokes --seeds 50 --known-bug " stalled for ")
add_test(NAME sim.serves_a_new_peer_that_a_busy_primary_misses COMMAND hitless-sim --class single --shards --seed 3400008919)
add_test(NAME sim.serves_a_returning_peer_that_a_busy_primary_misses COMMAND hitless-sim --class churn --shards --seed 3400001783)
add_test(NAME sim.takes_a_floating_address_from_a_bad_port COMMAND hitless-sim --floating --class ports --settings shipped --seed 6800018 --seeds 60)
add_test(NAME sim.stops_a_deposed_primary_without_a_loss COMMAND hitless-sim --class stops --seed 5300028761 --seeds 1)
add_test(NAME sim.ends_the_blame_soon_after_the_repair COMMAND hitless-sim --class verdicts --seed 5300007343 --seeds 1)
add_test(NAME sim.lets_no_packets_crowd_out_the_log COMMAND hitless-sim --class surges --settings varied --seed 2208 --seeds 40
         --reach "load: a slow link was shown")
add_test(NAME sim.rejoins_in_a_storm_on_a_thin_link COMMAND hitless-sim --class storms --shards --settings varied --seed 5100036 --seeds 8
         --reach "load: packets waited" "fault: crash")
add_test(NAME sim.rejoins_while_a_storm_fills_the_link COMMAND hitless-sim --stall rejoin-in-a-storm --seeds 3)
add_test(NAME sim.lets_no_peer_time_out_at_a_power_cut_in_a_storm COMMAND hitless-sim --stall power-cut-in-a-storm --seeds 12)
add_test(NAME sim.keeps_calls_and_standby_through_a_large_commit COMMAND hitless-sim --stall large-commit --seeds 8)
add_test(NAME sim.keeps_up_through_a_hiccup_at_the_peak COMMAND hitless-sim --stall hiccup --seeds 3)
add_test(NAME sim.serves_a_bystander_while_holes_fill COMMAND hitless-sim --stall holes-fill --seeds 3)
foreach(ends peers-abort application-aborts peers-restart peers-vanish)
  add_test(NAME sim.keeps_turns_short_when_${ends} COMMAND hitless-sim --stall ${ends} --seeds 2)
endforeach()
add_test(NAME sim.keeps_turns_short_when_ends_come_late COMMAND hitless-sim --stall late-ends --seeds 8)
add_test(NAME sim.keeps_turns_short_when_a_huge_queue_ends COMMAND hitless-sim --stall huge-queue --seeds 2)
add_test(NAME sim.keeps_the_promises_with_shards COMMAND hitless-sim --shards --seeds 200 --reach "shards: forked")
foreach(class rejoin rollback relays surges)
  add_test(NAME sim.${class}_with_shards COMMAND hitless-sim --shards --class ${class} --seeds 40)
endforeach()

# Some of the seeds must stall, and none of the control's.
function(known_stall name stall seeds)
  add_test(NAME ${name} COMMAND hitless-sim --stall ${stall} --seeds ${seeds} --known-bug " stalled for ")
  add_test(NAME sim.control_of_${stall} COMMAND hitless-sim --stall ${stall} --control --seeds 3)
endfunction()
known_stall(sim.known_bug_factory_timers factory-timers 12)
known_stall(sim.known_bug_slow_syncs slow-syncs 60)
known_stall(sim.known_bug_hole_after_both_were_down both-down 8)
known_stall(sim.known_bug_full_core full-core 3)
known_stall(sim.known_bug_burst_from_a_starved_peer burst 3)
known_stall(sim.known_bug_crowd_beyond_the_capacity crowd 4)
known_stall(sim.known_bug_fault_amid_bursts thin-link 48)
known_stall(sim.known_bug_crash_behind_a_nat nat 12)
known_stall(sim.known_bug_network_down network-down 12)
known_stall(sim.known_bug_memory_alone memory-alone 3)
add_test(NAME sim.takes_the_address_of_a_mute_holder COMMAND hitless-sim --stall mute-holder --seeds 200)

# Each of these has one known seed. If a change of the core makes that pass, see whether the trace still has its history.
add_test(NAME sim.calls_no_sound_pair_unprotected COMMAND hitless-sim --class unasked --shards --settings varied --mid-upgrade --seed 2707081292)
add_test(NAME sim.sends_no_data_by_a_mate_that_misses_its_peer COMMAND hitless-sim --class verdicts --shards --seed 9902737)
add_test(NAME sim.sees_a_fault_behind_a_half_open_association COMMAND hitless-sim --class churn --settings varied --mid-upgrade --seed 4924)
add_test(NAME sim.sees_a_fault_behind_another_half_open_association COMMAND hitless-sim --class churn --settings varied --seed 4172)

add_test(NAME sim.replays_exactly COMMAND hitless-sim --seeds 30 --twice)
foreach(defect sack-before-commit data-before-commit promotion-without-swap ungated-abort)
  add_test(NAME sim.catches_${defect} COMMAND hitless-sim --plant ${defect} --seeds 3000 --jobs 4)
endforeach()
