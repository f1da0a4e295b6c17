#include "sidecar/aside_command.h"

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "aside/store.h"

namespace hitless::exec {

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
  std::string application, file;
  app.add_option("-a,--application", application, "Whose messages")->type_name("NAME")->envname("HITLESS_APPLICATION");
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
  const absl::StatusOr<aside::Store> store = aside::Store::Open(file);
  const auto print = [](const aside::Item& item) { std::cout << aside::Export(item) << '\n'; };
  const absl::Status outcome = store.ok() ? store->ForEach(print) : store.status();
  if (!outcome.ok()) std::cerr << outcome.message() << ".\n";
  return outcome.ok() && std::cout.flush() ? 0 : 1;
}

}  // namespace hitless::exec
