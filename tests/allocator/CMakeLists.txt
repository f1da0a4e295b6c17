if(NOT HITLESS_SANITIZE)
  hitless_unit_tests(allocator hitless_host PkgConfig::jemalloc)
endif()
