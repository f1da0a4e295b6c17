# For measure.py, which is run by hand.
add_executable(link-load EXCLUDE_FROM_ALL load.cc)
target_link_libraries(link-load PRIVATE hitless_host)
