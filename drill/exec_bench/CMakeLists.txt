# Measures unchanged programs under `hitless exec`, and counts what they lose when they are killed.
add_executable(hitless-exec-load load.cc dialects.cc)
target_link_libraries(hitless-exec-load PRIVATE hitless_client hitless_base CLI11::CLI11)
add_executable(hitless-exec-echo echo.cc)
target_link_libraries(hitless-exec-echo PRIVATE fmt::fmt)
target_compile_options(hitless-exec-echo PRIVATE -fno-sanitize=all)  # It runs with the preloaded library.
target_link_options(hitless-exec-echo PRIVATE -fno-sanitize=all)
