add_executable(hitless-echo echo.cc)
target_link_libraries(hitless-echo PRIVATE hitless_client)

add_executable(hitless-echo-c echo.c)
target_link_libraries(hitless-echo-c PRIVATE hitless_client)

add_executable(hitless-count-c count.c)
target_link_libraries(hitless-count-c PRIVATE hitless_client)

add_executable(hitless-relay relay.cc)
target_link_libraries(hitless-relay PRIVATE hitless_client)

add_executable(hitless-m3ua m3ua/asp.cc m3ua/main.cc m3ua/message.cc)
target_link_libraries(hitless-m3ua PRIVATE hitless_client)
