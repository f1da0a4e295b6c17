hitless_unit_tests(sim_world hitless_pair)
target_sources(sim_world_tests PRIVATE ../sim/world/arbiter.cc ../sim/world/fabric.cc ../sim/world/run.cc)
target_include_directories(sim_world_tests PRIVATE ../sim)
