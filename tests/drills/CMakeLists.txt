# Small drills: every fault on every target, and every key of the workload format.

function(add_drill name workload)
  add_test(NAME drills/${name}
    COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/hitless-drill ${CMAKE_CURRENT_SOURCE_DIR}/${workload}.toml ${ARGN}
            --cores 0)  # Several run at once, and would all reserve the same ones.
  set_tests_properties(drills/${name} PROPERTIES LABELS "drills;waits" PROCESSORS 3 TIMEOUT 180)
endfunction()

# What `hitless init` writes, and a workload has only if it asks.
set(as_shipped --set steering.adoption=true --set link.fallback=true)

# hitless_drill(NAME WORKLOAD [OPTION...]) runs with the shipped settings. NAME-in-memory has only what the workload
# asks for, and memory alone, where the WAL must stand in at a fault.
function(hitless_drill name workload)
  add_drill(${name} ${workload} ${as_shipped} ${ARGN})
  add_drill(${name}-in-memory ${workload} ${ARGN} --set wal.always=false)
endfunction()

file(GLOB workloads CONFIGURE_DEPENDS *.toml)
list(FILTER workloads EXCLUDE REGEX "middleboxes|both-processes|twins-apart|stale-twin|rogue|spares|two-networks")
foreach(path ${workloads})
  cmake_path(GET path STEM name)
  hitless_drill(${name} ${name})
endforeach()

# These are about a pair without adoption, or without a fallback, so they run without those on disk too.
foreach(name two-networks factory-timers cut-link link-and-primary)
  add_drill(${name}-plain ${name})
endforeach()
add_drill(two-networks-in-memory two-networks --set wal.always=false)

add_drill(both-processes both-processes ${as_shipped})  # With memory alone there is nothing to resume.
foreach(kind nat firewall one-address black-hole cloud host-firewall)
  add_drill(${kind} middleboxes --middlebox ${kind})
  add_drill(${kind}-linux middleboxes-linux --middlebox ${kind})
endforeach()
add_drill(random-nat middleboxes-udp --middlebox random-nat)
add_drill(reopening-linux middleboxes-reopening --middlebox one-address)
add_drill(exec kill ${as_shipped} --exec)
hitless_drill(lean pause --lean 1)
hitless_drill(single bad-network --single)
hitless_drill(etcd power-off --arbiter etcd)
hitless_drill(two-networks-shadowing two-networks --ipv6 --set steering.shadowing=true --set group.default.dscp=46)
hitless_drill(ipv6-adoption adoption --ipv6)
hitless_drill(ipv6-shadowing shadowing --ipv6)
hitless_drill(twins-apart twins-apart --set failover.cold_start_after_ms=2600)
hitless_drill(stale-twin stale-twin --set failover.cold_start_after_ms=2600)
hitless_drill(rogue rogue --rogue renege,crumbs,hoard,stray,forge,init --rogue-mbit-s 6)
hitless_drill(spares spares --reclaim --set spares.vacant_after_ms=1000 --set arbiter.poll_ms=200)
hitless_drill(io_threads power-off --set io_threads=2)

# Shadowing needs eBPF, which a user namespace does not give.
execute_process(COMMAND id -u OUTPUT_VARIABLE user OUTPUT_STRIP_TRAILING_WHITESPACE)
if(NOT user EQUAL 0)
  set_tests_properties(drills/reopening-linux PROPERTIES DISABLED ON)
  foreach(name shadowing ipv6-shadowing two-networks-shadowing)
    set_tests_properties(drills/${name} drills/${name}-in-memory PROPERTIES DISABLED ON)
  endforeach()
endif()
