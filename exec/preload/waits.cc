// The waits of libc that this library stands in front of, to learn that a thread is done with its last message.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/select.h>

#include <algorithm>

#include "preload/calls.h"
#include "preload/epolls.h"
#include "preload/polls.h"

namespace {

using namespace hitless::exec;

void NoteWait(const pollfd* watches, nfds_t count) {
  const auto is_ours = [](const pollfd& watch) { return (watch.events & POLLIN) != 0 && Find(watch.fd); };
  if (IsAtWork() && std::any_of(watches, watches + count, is_ours)) EndWork();
}

void NoteWait(int count, const fd_set* readable) {
  for (int descriptor = 0; IsAtWork() && readable && descriptor < std::min(count, FD_SETSIZE); ++descriptor) {
    if (FD_ISSET(descriptor, readable) && Find(descriptor)) EndWork();
  }
}

// A program may close its socket at POLLERR, so that comes only behind the messages.
int WithErrors(pollfd* watches, nfds_t count, int ready) {
  for (pollfd& watch : std::span(watches, ready > 0 ? count : 0)) {
    if (watch.revents != 0 && HasOnlyErrorLeft(watch.fd)) watch.revents |= POLLERR;
  }
  return ready;
}

int WithErrors(int epoll, epoll_event* events, int ready) {
  for (epoll_event& event : std::span(events, HasCommons() ? std::max(ready, 0) : 0)) {
    if (HasOnlyErrorLeft(WatchedBy(epoll, event.data))) event.events |= EPOLLERR;
  }
  return ready;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

// libc declares that these two only write to `watches`.
int OurPoll(pollfd* watches, nfds_t count, int timeout) __asm__("poll");
int OurPpoll(pollfd* watches, nfds_t count, const timespec* timeout, const sigset_t* mask) __asm__("ppoll");
int OurPoll(pollfd* watches, nfds_t count, int timeout) {
  const CallStart call;
  NoteWait(watches, count);
  return WithErrors(watches, count, PollMany(watches, count, timeout, call));
}
int OurPpoll(pollfd* watches, nfds_t count, const timespec* timeout, const sigset_t* mask) {
  NoteWait(watches, count);
  return WithErrors(watches, count, HITLESS_NEXT(ppoll)(watches, count, timeout, mask));
}
int select(int count, fd_set* readable, fd_set* writable, fd_set* failed, timeval* timeout) {
  NoteWait(count, readable);
  return HITLESS_NEXT(select)(count, readable, writable, failed, timeout);
}
int pselect(int count, fd_set* readable, fd_set* writable, fd_set* failed, const timespec* timeout,
            const sigset_t* mask) {
  NoteWait(count, readable);
  return HITLESS_NEXT(pselect)(count, readable, writable, failed, timeout, mask);
}
int epoll_ctl(int epoll, int operation, int descriptor, epoll_event* event) noexcept {
  const int result = HITLESS_NEXT(epoll_ctl)(epoll, operation, descriptor, event);
  if (result == 0 && operation != EPOLL_CTL_DEL) NoteWatch(epoll, descriptor, event->data);
  return result;
}
// What an epoll watches cannot be seen cheaply, so any is taken for the program's own loop.
int epoll_wait(int epoll, epoll_event* events, int count, int timeout) {
  EndWork();
  return WithErrors(epoll, events, HITLESS_NEXT(epoll_wait)(epoll, events, count, timeout));
}
int epoll_pwait(int epoll, epoll_event* events, int count, int timeout, const sigset_t* mask) {
  EndWork();
  return WithErrors(epoll, events, HITLESS_NEXT(epoll_pwait)(epoll, events, count, timeout, mask));
}
int epoll_pwait2(int epoll, epoll_event* events, int count, const timespec* timeout, const sigset_t* mask) {
  EndWork();
  return WithErrors(epoll, events, HITLESS_NEXT(epoll_pwait2)(epoll, events, count, timeout, mask));
}

// What _FORTIFY_SOURCE makes of poll and ppoll.
[[noreturn]] void __chk_fail();
int __poll_chk(pollfd* watches, nfds_t count, int timeout, size_t room) {
  if (count > room / sizeof *watches) __chk_fail();
  return OurPoll(watches, count, timeout);
}
int __ppoll_chk(pollfd* watches, nfds_t count, const timespec* timeout, const sigset_t* mask, size_t room) {
  if (count > room / sizeof *watches) __chk_fail();
  return OurPpoll(watches, count, timeout, mask);
}

}  // extern "C"
#pragma GCC visibility pop
