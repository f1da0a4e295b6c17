#include "sidecar/aside_command.h"

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "aside/store.h"

namespace hitless::exec {
namespace {

// What it prints is for one mailbox's import, so the messages must be of one owner. An empty name stands for any.
absl::StatusOr<aside::Store> OpenAs(const std::string& file, const aside::Store::Owner& wanted) {
  const absl::StatusOr<aside::Store> store = aside::Store::Open(file);
  absl::StatusOr<std::vector<aside::Store::Owner>> owners = store.ok() ? store->Owners() : store.status();
  if (!owners.ok()) return owners.status();
  std::erase_if(*owners, [&](const aside::Store::Owner& each) {
    return (!wanted.pair.empty() && each.pair != wanted.pair) ||
           (!wanted.application.empty() && each.application != wanted.application);
  });
  if (owners->size() <= 1) return aside::Store::Open(file, owners->empty() ? wanted : owners->front());
  std::string choices;
  for (const aside::Store::Owner& each : *owners)
    choices += (choices.empty() ? "" : ", or ") + ("--pair " + each.pair + " -a " + each.application);
  return absl::FailedPreconditionError("The file has messages for several mailboxes. Give " + choices);
}

}  // namespace

std::filesystem::path DefaultAsideFile(const std::string& application) {
  const char* const state = getenv("XDG_STATE_HOME");
  const char* const home = getenv("HOME");
  const std::filesystem::path folder = state && *state           ? state
                                       : geteuid() == 0 || !home ? "/var/lib"
                                                                 : std::filesystem::path(home) / ".local/state";
  return folder / "hitless-exec" / (application + ".sqlite");
}

int RunAsideCommand(int count, char** arguments) {
  CLI::App app("Print the set-aside messages that wait on this machine because the pair has not taken them.",
               "hitless exec aside");
  app.footer("`hitless mailbox` has all the others, and its `import` takes these lines.");
  std::string application, pair, file;
  app.add_option("-a,--application", application, "Whose messages")->type_name("NAME")->envname("HITLESS_APPLICATION");
  app.add_option("--pair", pair, "Of which pair, if several have them here")
      ->type_name("NAME")
      ->envname("HITLESS_PAIR");
  app.add_option("--aside", file, "Or the file that `hitless exec` was given for them")
      ->type_name("FILE")
      ->envname("HITLESS_ASIDE");
  try {
    app.parse(count, arguments);
    if (file.empty() && application.empty()) throw CLI::RequiredError("--application or --aside");
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  if (file.empty()) file = DefaultAsideFile(application);
  if (std::error_code error; !std::filesystem::exists(file, error) && !error) return 0;
  const absl::StatusOr<aside::Store> store = OpenAs(file, {pair, application});
  const auto print = [](const aside::Item& item) { std::cout << aside::Export(item) << '\n'; };
  const absl::Status outcome = store.ok() ? store->ForEach(print) : store.status();
  if (!outcome.ok()) std::cerr << outcome.message() << ".\n";
  return outcome.ok() && std::cout.flush() ? 0 : 1;
}

}  // namespace hitless::exec
