# The protocol's state machine, with no socket, clock or thread. The simulator runs this part too.
file(GLOB core_sources CONFIGURE_DEPENDS core/*.cc)
add_library(hitless_client_core STATIC ${core_sources})
target_include_directories(hitless_client_core PUBLIC . include)
target_link_libraries(hitless_client_core PUBLIC hitless_mailbox)

# Its transport on Linux. The gateway's proxy uses that too.
file(GLOB socket_sources CONFIGURE_DEPENDS posix/*.cc)
list(FILTER socket_sources EXCLUDE REGEX "/(client|at_exit).cc$")
add_library(hitless_client_sockets STATIC ${socket_sources})
target_link_libraries(hitless_client_sockets PUBLIC hitless_client_core OpenSSL::SSL)

# libhitless.so, which exports the C and C++ interfaces and nothing else.
file(GLOB library_sources CONFIGURE_DEPENDS posix/client.cc posix/at_exit.cc c/*.cc)
add_library(hitless_client SHARED ${library_sources})
set_target_properties(hitless_client PROPERTIES OUTPUT_NAME hitless SOVERSION 2
                                                LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_include_directories(hitless_client PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}/include>)
target_link_libraries(hitless_client PRIVATE hitless_client_sockets Threads::Threads)
target_link_options(hitless_client PRIVATE LINKER:--as-needed LINKER:-z,nodelete
                                           LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

# The Python package goes beside the library, where it finds it.
file(MAKE_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/python/hitless ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/hitless SYMBOLIC)
