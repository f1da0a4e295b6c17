# `hitless exec`: a library that is preloaded into the program, and a sidecar that is an application of the gateway.
file(GLOB preload_sources CONFIGURE_DEPENDS preload/*.cc)
set(interposers ${preload_sources})
list(FILTER interposers INCLUDE REGEX "/(children|descendants|interpose|opens|signals|stdio|waits).cc$")
list(REMOVE_ITEM preload_sources ${interposers})
add_library(hitless_sockets OBJECT ${preload_sources})
add_library(hitless_preload SHARED ${interposers})
add_executable(hitless-go-agent agent/agent.cc agent/main.cc agent/readers.cc)
set_target_properties(hitless_sockets hitless_preload PROPERTIES CXX_VISIBILITY_PRESET hidden POSITION_INDEPENDENT_CODE ON)
set_target_properties(hitless_preload PROPERTIES OUTPUT_NAME hitless-preload
                                                 LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/preload/exports.map)
set_target_properties(hitless-go-agent PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
target_link_libraries(hitless_preload PRIVATE hitless_sockets)
target_link_libraries(hitless-go-agent PRIVATE hitless_sockets)
target_include_directories(hitless_sockets PUBLIC .)
# It runs in programs that have no sanitizer, and defines what _FORTIFY_SOURCE would define inline. Callers do pass
# null where libc's headers say that they cannot.
target_compile_options(hitless_sockets PUBLIC -fno-sanitize=all -U_FORTIFY_SOURCE -fno-delete-null-pointer-checks)
# In the other models, to reach a thread's variable may allocate, which a signal's handler must not.
target_compile_options(hitless_sockets PUBLIC -ftls-model=initial-exec)
target_link_options(hitless_sockets INTERFACE -fno-sanitize=all LINKER:--as-needed)
target_link_options(hitless_preload PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/preload/exports.map)
# The same for another distribution's image, which may have no libstdc++, or an older one.
add_library(hitless_portable_preload SHARED EXCLUDE_FROM_ALL $<TARGET_OBJECTS:hitless_preload>)
target_link_libraries(hitless_portable_preload PRIVATE hitless_sockets)
target_link_options(hitless_portable_preload PRIVATE -static-libstdc++
                    LINKER:--gc-sections,--exclude-libs=ALL,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/preload/exports.map)

file(GLOB replay_sources CONFIGURE_DEPENDS replay/*.cc)
add_library(hitless_replay STATIC ${replay_sources})
target_include_directories(hitless_replay PUBLIC . ../client/include)
target_link_libraries(hitless_replay PUBLIC hitless_base absl::strings)

pkg_check_modules(exec REQUIRED IMPORTED_TARGET libelf libseccomp)
file(GLOB fence_sources CONFIGURE_DEPENDS fence/*.cc)
add_library(hitless_fence STATIC ${fence_sources})
target_include_directories(hitless_fence PUBLIC . ../client)
target_link_libraries(hitless_fence PUBLIC hitless_base PkgConfig::exec)

include(GNUInstallDirs)
file(RELATIVE_PATH preload_folder ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_LIBDIR}/hitless)
file(GLOB sidecar_sources CONFIGURE_DEPENDS sidecar/*.cc)
list(FILTER sidecar_sources EXCLUDE REGEX /main.cc$)
add_library(hitless_sidecar STATIC ${sidecar_sources})
target_include_directories(hitless_sidecar PUBLIC ../client ../src)
target_link_libraries(hitless_sidecar PUBLIC hitless_aside hitless_fence hitless_replay hitless_client CLI11::CLI11)
add_executable(hitless-exec sidecar/main.cc)
target_compile_definitions(hitless-exec PRIVATE HITLESS_PRELOAD_FOLDER="${preload_folder}")
target_link_libraries(hitless-exec PRIVATE hitless_sidecar)
target_link_options(hitless-exec PRIVATE LINKER:--as-needed)
add_dependencies(hitless-exec hitless_preload hitless-go-agent)
