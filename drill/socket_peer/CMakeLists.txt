# The reference peer as a program for `hitless exec`. Its own recvmsg is a raw system call, which no preloaded library
# sees, so its objects are linked again with one that is not.
add_executable(hitless-socket-peer $<TARGET_OBJECTS:hitless-peer> recvmsg.cc)
target_link_libraries(hitless-socket-peer PRIVATE Threads::Threads sctp usrsctp ${CMAKE_DL_LIBS})
target_compile_options(hitless-socket-peer PRIVATE -fno-sanitize=all)
target_link_options(hitless-socket-peer PRIVATE -fno-sanitize=all LINKER:--wrap=recvmsg)
