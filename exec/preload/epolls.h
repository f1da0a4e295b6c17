#pragma once

#include <sys/epoll.h>

// An epoll reports only the data that the program has given it. This finds our socket behind those.
namespace hitless::exec {

// After any descriptor has been added to an epoll, or its watch has been changed.
void NoteWatch(int epoll, int descriptor, const epoll_event& event);
void NoteUnwatch(int epoll, int descriptor);
void ForgetEpoll(int descriptor);  // That number is another file's now.
// Whether input on some socket of ours would end a wait in that epoll.
bool WatchesOurInput(int epoll);
// The descriptor that was last given these data, if it was a socket of ours. Otherwise -1.
int WatchedBy(int epoll, epoll_data_t data);

}  // namespace hitless::exec
