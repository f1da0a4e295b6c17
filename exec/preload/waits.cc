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

bool NeedsProofOfRest() { return HasCommons() && TheCommons().needs_proof_of_rest; }

// Makes one of the program's waits. If a message would end it, the thread is taken to hold none meanwhile.
//
// Where a rest is the receipt, that needs proof. A wait without a time proves nothing. Nor does one that finds
// something else to do, such as a store that takes a write, before the program has been seen at rest.
int Await(bool can_sleep, const auto& is_for_input, const auto& wait, const auto& has_found_other_work) {
  const CallStart call;
  const bool needs_proof = IsAtWork() && NeedsProofOfRest();
  const bool ends_work = IsAtWork() && (can_sleep || !needs_proof) && is_for_input();
  const uint32_t rests = needs_proof ? TheCommons().rests.load() : 0;
  if (can_sleep && call.is_interrupted()) return errno = EINTR, -1;
  if (ends_work) EndWork();
  const int ready = wait();
  if (ends_work && needs_proof && ready > 0 && TheCommons().rests == rests && has_found_other_work(ready)) BeginWork();
  return ready;
}

bool CanSleep(const timespec* timeout) { return !timeout || timeout->tv_sec != 0 || timeout->tv_nsec != 0; }
bool CanSleep(const timeval* timeout) { return !timeout || timeout->tv_sec != 0 || timeout->tv_usec != 0; }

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

int AwaitPoll(pollfd* watches, nfds_t count, bool can_sleep, const auto& wait) {
  const auto is_our_input = [](const pollfd& watch) { return (watch.events & POLLIN) != 0 && Find(watch.fd); };
  const auto is_other_work = [](const pollfd& watch) {
    return watch.revents != 0 && ((watch.revents & POLLOUT) != 0 || !Find(watch.fd));
  };
  const auto is_for_input = [&] { return std::any_of(watches, watches + count, is_our_input); };
  const auto has_found_other_work = [&](int) { return std::any_of(watches, watches + count, is_other_work); };
  return WithErrors(watches, count, Await(can_sleep, is_for_input, wait, has_found_other_work));
}

int AwaitSelect(int count, const fd_set* readable, bool can_sleep, const auto& wait) {
  const auto count_ours = [&](int most) {
    int ours = 0;
    for (int descriptor = 0; readable && ours < most && descriptor < std::min(count, FD_SETSIZE); ++descriptor) {
      if (FD_ISSET(descriptor, readable) && Find(descriptor)) ++ours;
    }
    return ours;
  };
  const auto is_for_input = [&] { return count_ours(1) != 0; };
  return Await(can_sleep, is_for_input, wait, [&](int ready) { return count_ours(ready) < ready; });
}

// A runtime such as Erlang's reads in one thread and sleeps in another, so any epoll will do unless proof is needed.
int AwaitEpoll(int epoll, epoll_event* events, bool can_sleep, const auto& wait) {
  const auto is_other_work = [&](const epoll_event& event) {
    return (event.events & EPOLLOUT) != 0 || !Find(WatchedBy(epoll, event.data));
  };
  const auto is_for_input = [&] { return !NeedsProofOfRest() || WatchesOurInput(epoll); };
  const auto has_found_other_work = [&](int ready) { return std::any_of(events, events + ready, is_other_work); };
  return WithErrors(epoll, events, Await(can_sleep, is_for_input, wait, has_found_other_work));
}

int NewEpoll(int epoll) {
  ForgetEpoll(epoll);
  return epoll;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

// libc declares that these two only write to `watches`.
int OurPoll(pollfd* watches, nfds_t count, int timeout) __asm__("poll");
int OurPpoll(pollfd* watches, nfds_t count, const timespec* timeout, const sigset_t* mask) __asm__("ppoll");
int OurPoll(pollfd* watches, nfds_t count, int timeout) {
  return AwaitPoll(watches, count, timeout != 0, [&] { return PollMany(watches, count, timeout); });
}
int OurPpoll(pollfd* watches, nfds_t count, const timespec* timeout, const sigset_t* mask) {
  const auto wait = [&] { return HITLESS_NEXT(ppoll)(watches, count, timeout, mask); };
  return AwaitPoll(watches, count, CanSleep(timeout), wait);
}
int select(int count, fd_set* readable, fd_set* writable, fd_set* failed, timeval* timeout) {
  const auto wait = [&] { return HITLESS_NEXT(select)(count, readable, writable, failed, timeout); };
  return AwaitSelect(count, readable, CanSleep(timeout), wait);
}
int pselect(int count, fd_set* readable, fd_set* writable, fd_set* failed, const timespec* timeout,
            const sigset_t* mask) {
  const auto wait = [&] { return HITLESS_NEXT(pselect)(count, readable, writable, failed, timeout, mask); };
  return AwaitSelect(count, readable, CanSleep(timeout), wait);
}

int epoll_create(int size) noexcept { return NewEpoll(HITLESS_NEXT(epoll_create)(size)); }
int epoll_create1(int flags) noexcept { return NewEpoll(HITLESS_NEXT(epoll_create1)(flags)); }
int epoll_ctl(int epoll, int operation, int descriptor, epoll_event* event) noexcept {
  const int result = HITLESS_NEXT(epoll_ctl)(epoll, operation, descriptor, event);
  if (result == 0) operation == EPOLL_CTL_DEL ? NoteUnwatch(epoll, descriptor) : NoteWatch(epoll, descriptor, *event);
  return result;
}
int epoll_wait(int epoll, epoll_event* events, int count, int timeout) {
  const auto wait = [&] { return HITLESS_NEXT(epoll_wait)(epoll, events, count, timeout); };
  return AwaitEpoll(epoll, events, timeout != 0, wait);
}
int epoll_pwait(int epoll, epoll_event* events, int count, int timeout, const sigset_t* mask) {
  const auto wait = [&] { return HITLESS_NEXT(epoll_pwait)(epoll, events, count, timeout, mask); };
  return AwaitEpoll(epoll, events, timeout != 0, wait);
}
int epoll_pwait2(int epoll, epoll_event* events, int count, const timespec* timeout, const sigset_t* mask) {
  const auto wait = [&] { return HITLESS_NEXT(epoll_pwait2)(epoll, events, count, timeout, mask); };
  return AwaitEpoll(epoll, events, CanSleep(timeout), wait);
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
