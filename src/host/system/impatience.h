#pragma once

#include <unistd.h>

#include <csignal>
#include <ctime>

namespace hitless::host {

// To close a Unix connection releases whatever the other end has enclosed, and a lingering socket makes that wait for
// as long as its maker likes. A signal ends the wait. So while one of these lives, its thread gets one again and again.
class Impatience {
 public:
  Impatience() {
    struct sigaction interrupt = {};
    interrupt.sa_handler = [](int) {};
    sigaction(SIGURG, &interrupt, nullptr);  // It stays, because another thread may be relying on it.
    sigset_t urgent;
    sigemptyset(&urgent);
    sigaddset(&urgent, SIGURG);
    pthread_sigmask(SIG_UNBLOCK, &urgent, &mask_);
    sigevent to_us{.sigev_signo = SIGURG, .sigev_notify = SIGEV_THREAD_ID};
    to_us._sigev_un._tid = gettid();
    const itimerspec often{.it_interval = {.tv_nsec = 200'000}, .it_value = {.tv_nsec = 200'000}};
    timed_ = timer_create(CLOCK_MONOTONIC, &to_us, &timer_) == 0;
    if (timed_) timer_settime(timer_, 0, &often, nullptr);
  }
  Impatience(const Impatience&) = delete;
  ~Impatience() {
    if (timed_) timer_delete(timer_);
    pthread_sigmask(SIG_SETMASK, &mask_, nullptr);
  }

 private:
  sigset_t mask_;
  timer_t timer_{};
  bool timed_ = false;
};

}  // namespace hitless::host
