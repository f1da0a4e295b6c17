hitless_unit_tests(drill_application)
target_sources(drill_application_tests PRIVATE ${PROJECT_SOURCE_DIR}/drill/application/outbox.cc)
target_include_directories(drill_application_tests PRIVATE ${PROJECT_SOURCE_DIR}/drill ${PROJECT_SOURCE_DIR}/reference-peer)
