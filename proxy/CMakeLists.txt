# The proxy's decisions, with no socket, clock or thread. The daemon and the simulator both run them.
set(include ${PROJECT_BINARY_DIR}/layers/proxy)
file(MAKE_DIRECTORY ${include})
file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include}/proxy SYMBOLIC)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(hitless_proxy STATIC ${sources})
target_include_directories(hitless_proxy PUBLIC ${include})
target_link_libraries(hitless_proxy PUBLIC hitless_client_core hitless_replay PRIVATE hitless_aside)
target_link_libraries(hitless_host PUBLIC hitless_proxy hitless_client_sockets)
