#pragma once

#include <functional>
#include <string>
#include <string_view>

// The sidecar's standard error, which its program shares. A thread of its own does the writing, so a reader that is
// stuck holds up neither the sidecar's work nor its end.
namespace hitless::exec {

// Each text is written whole, in the order of the calls. That thread then calls `then`, with whether it has succeeded.
void Print(std::string text, std::function<void(bool)> then);
// A line of the sidecar's own. If a megabyte of those waits it is dropped, and a later line says so.
void PrintOrDrop(std::string line);
// Returns once all is written. If the reader takes nothing for a second, the rest is left to a process of its own.
void FlushStandardError();

// For a process that has nothing else to do. It waits for the reader, and returns whether it has succeeded.
bool PrintAndWait(std::string_view text);

// Whether it leads to systemd's journal, and so carries no data.
bool IsStandardErrorTheJournal();

}  // namespace hitless::exec
