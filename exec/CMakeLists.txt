# `hitless exec`: a library that is preloaded into the program, and a sidecar that is an application of the gateway.
file(GLOB preload_sources CONFIGURE_DEPENDS preload/*.cc)
add_library(hitless_preload SHARED ${preload_sources})
set_target_properties(hitless_preload PROPERTIES OUTPUT_NAME hitless-preload CXX_VISIBILITY_PRESET hidden
                                                 LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/preload/exports.map)
target_include_directories(hitless_preload PRIVATE .)
# It runs in programs that have no sanitizer, and defines what _FORTIFY_SOURCE would define inline. Callers do pass
# null where libc's headers say that they cannot.
target_compile_options(hitless_preload PRIVATE -fno-sanitize=all -U_FORTIFY_SOURCE -fno-delete-null-pointer-checks)
# In the other models, to reach a thread's variable may allocate, which a signal's handler must not.
target_compile_options(hitless_preload PRIVATE -ftls-model=initial-exec)
target_link_options(hitless_preload PRIVATE -fno-sanitize=all LINKER:--as-needed
                                            LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/preload/exports.map)

file(GLOB replay_sources CONFIGURE_DEPENDS replay/*.cc)
add_library(hitless_replay STATIC ${replay_sources})
target_include_directories(hitless_replay PUBLIC .)
target_link_libraries(hitless_replay PUBLIC hitless_base)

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
add_dependencies(hitless-exec hitless_preload)
