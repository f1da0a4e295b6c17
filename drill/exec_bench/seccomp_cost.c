// What seccomp's user notification costs a message. A child makes raw recvmsg and sendmsg calls on a high descriptor, and
// its parent serves them from and into the child's memory. Calls on low descriptors are let through by the filter.
//
//   gcc -O2 seccomp_cost.c -o seccomp_cost && ./seccomp_cost
#define _GNU_SOURCE
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <stddef.h>
#include <stdio.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kCalls = 10000, kFirstOurs = 500 };
static double Now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}
static double Time(int fd) {
  char bytes[248], control[64];
  struct iovec piece = {bytes, sizeof bytes};
  struct msghdr message = {.msg_iov = &piece, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  const double began = Now();
  for (int i = 0; i < kCalls; ++i) syscall(SYS_recvmsg, fd, &message, 0), syscall(SYS_sendmsg, fd, &message, 0);
  return (Now() - began) / kCalls;
}

#include <pthread.h>
static void* Park(void* x) { syscall(SYS_recvmsg, 600, 0, 0); return x; }
static void Run(int synchronous, int parked) {
  int up[2], down[2], listener;
  if (pipe(up) || pipe(down)) return;
  const pid_t child = fork();
  if (child == 0) {
    struct sock_filter code[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_recvmsg, 1, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_sendmsg, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[0])),
        BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kFirstOurs, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    const double bare = Time(400);
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &(struct sock_fprog){7, code});
    if (write(up[1], &listener, sizeof listener) < 0 || read(down[0], &listener, 1) < 0) _exit(1);
    pthread_t t; for (int i = 0; i < parked; ++i) pthread_create(&t, 0, Park, 0);
    printf("%d parked, ", parked);
    const double other = Time(400);
    printf("synchronous wake-up %d: %.1f us for a recvmsg and a sendmsg; other descriptors pay %.3f us a call\n", synchronous,
           Time(kFirstOurs), (other - bare) / 2);
    fflush(stdout), _exit(0);
  }
  if (read(up[0], &listener, sizeof listener) < 0) return;
  listener = syscall(SYS_pidfd_getfd, syscall(SYS_pidfd_open, child, 0), listener, 0);
  if (synchronous && ioctl(listener, _IOW('!', 4, __u64), 1) != 0) perror("Linux 6.6 is needed");
  if (write(down[1], "", 1) < 0) return;
  for (int i = 0; i < 2 * kCalls; ++i) {
    struct seccomp_notif call = {0};
    if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) break;
    if (call.data.args[0] == 600) { --i; continue; }
    struct msghdr message;
    struct iovec piece;
    char bytes[248 + 64] = {0};
    process_vm_readv(child, &(struct iovec){&message, sizeof message}, 1, &(struct iovec){(void*)call.data.args[1], sizeof message}, 1, 0);
    process_vm_readv(child, &(struct iovec){&piece, sizeof piece}, 1, &(struct iovec){message.msg_iov, sizeof piece}, 1, 0);
    const struct iovec theirs[] = {piece, {message.msg_control, 64}};
    (call.data.nr == SYS_recvmsg ? process_vm_writev : process_vm_readv)(child, &(struct iovec){bytes, sizeof bytes}, 1, theirs, 2, 0);
    ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &(struct seccomp_notif_resp){call.id, 248});
  }
  waitpid(child, 0, 0);
}

int main(void) { for (int s = 0; s < 2; ++s) Run(s, 0), Run(s, 60), Run(s, 2000); }
