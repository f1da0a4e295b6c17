configure_file(hitless-drill.in ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/hitless-drill @ONLY)
configure_file(hitless-bench.in ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/hitless-bench @ONLY)

add_subdirectory(application)
add_subdirectory(judge)
add_subdirectory(rogue)
add_subdirectory(lean)
add_subdirectory(wire)
add_subdirectory(socket_peer)
