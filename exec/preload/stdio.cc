// libc's stdio makes its writes by itself, so each would stop in the seccomp filter. This library stands in front of
// the functions by which programs log to `stderr`. Whatever it leaves to libc is fenced all the same.
// It closes descriptors by itself, too.
#include <stdio_ext.h>

#include <cstdarg>
#include <cstdio>
#include <cwchar>

#include "preload/calls.h"
#include "preload/effects.h"

// NOLINTBEGIN(bugprone-reserved-identifier): what _FORTIFY_SOURCE calls
extern "C" int __vsnprintf_chk(char* text, size_t size, int flag, size_t room, const char* format, va_list arguments);
extern "C" int __vfprintf_chk(FILE* stream, int flag, const char* format, va_list arguments);

namespace {

using namespace hitless::exec;

// A stream in memory has none.
int DescriptorOf(FILE* stream) {
  const int saved = errno;
  const int descriptor = stream ? fileno(stream) : -1;
  errno = saved;
  return descriptor;
}

// libc gives an unbuffered stream a buffer of one byte at its first use.
bool WritesAtOnce(FILE* stream) { return stream == stderr && __fbufsize(stream) == 1 && fwide(stream, 0) < 0; }

// Another thread may have locked the stream, to keep its lines together.
bool Post(FILE* stream, const void* text, size_t size) {
  if (!WritesAtOnce(stream) || ftrylockfile(stream) != 0) return false;
  const iovec piece{const_cast<void*>(text), size};
  const bool is_posted = PostToLog(fileno_unlocked(stream), &piece, 1) >= 0;
  funlockfile(stream);
  return is_posted;
}

// With a `flag` of zero, the checked functions are the plain ones.
[[gnu::noinline]] int PostFormatted(FILE* stream, int flag, const char* format, va_list arguments) {
  std::array<char, PostedOutput::kLargest> text;
  va_list copy;
  va_copy(copy, arguments);
  const int size = __vsnprintf_chk(text.data(), text.size(), flag, text.size(), format, copy);
  va_end(copy);
  if (size < 0 || size >= std::ssize(text)) return HITLESS_NEXT(__vfprintf_chk)(stream, flag, format, arguments);
  return fwrite(text.data(), 1, size, stream) == static_cast<size_t>(size) ? size : -1;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

int fclose(FILE* stream) {
  return Closing(DescriptorOf(stream), [&] { return HITLESS_NEXT(fclose)(stream); });
}
FILE* freopen(const char* path, const char* mode, FILE* stream) {
  return Closing(DescriptorOf(stream), [&] { return HITLESS_NEXT(freopen)(path, mode, stream); });
}
FILE* freopen64(const char* path, const char* mode, FILE* stream) {
  return Closing(DescriptorOf(stream), [&] { return HITLESS_NEXT(freopen64)(path, mode, stream); });
}

int fputs(const char* text, FILE* stream) {
  return stream == stderr && Post(stream, text, strlen(text)) ? 1 : HITLESS_NEXT(fputs)(text, stream);
}
size_t fwrite(const void* items, size_t size, size_t count, FILE* stream) {
  return size * count != 0 && Post(stream, items, size * count) ? count
                                                                : HITLESS_NEXT(fwrite)(items, size, count, stream);
}
int __vfprintf_chk(FILE* stream, int flag, const char* format, va_list arguments) {
  return (WritesAtOnce(stream) ? PostFormatted : HITLESS_NEXT(__vfprintf_chk))(stream, flag, format, arguments);
}
int vfprintf(FILE* stream, const char* format, va_list arguments) {
  if (WritesAtOnce(stream)) return PostFormatted(stream, 0, format, arguments);
  return HITLESS_NEXT(vfprintf)(stream, format, arguments);
}
int __fprintf_chk(FILE* stream, int flag, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int result = __vfprintf_chk(stream, flag, format, arguments);
  va_end(arguments);
  return result;
}
int fprintf(FILE* stream, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int result = vfprintf(stream, format, arguments);
  va_end(arguments);
  return result;
}

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(bugprone-reserved-identifier)
