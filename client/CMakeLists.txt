# The protocol's state machine, with no socket, clock or thread. The simulator runs this part too.
file(GLOB core_sources CONFIGURE_DEPENDS core/*.cc)
add_library(hitless_client_core STATIC ${core_sources})
target_include_directories(hitless_client_core PUBLIC . include)
target_link_libraries(hitless_client_core PUBLIC hitless_mailbox)

# libhitless.so, which exports the C and C++ interfaces and nothing else.
file(GLOB library_sources CONFIGURE_DEPENDS posix/*.cc c/*.cc)
add_library(hitless_client SHARED ${library_sources})
set_target_properties(hitless_client PROPERTIES OUTPUT_NAME hitless SOVERSION 2
                                                LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_include_directories(hitless_client PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}/include>)
target_link_libraries(hitless_client PRIVATE hitless_client_core OpenSSL::SSL Threads::Threads)
target_link_options(hitless_client PRIVATE LINKER:--as-needed LINKER:-z,nodelete
                                           LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

# The Python package goes beside the library, where it finds it.
file(MAKE_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/python/hitless ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/hitless SYMBOLIC)
