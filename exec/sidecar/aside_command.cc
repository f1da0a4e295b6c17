#include "sidecar/aside_command.h"

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "aside/commands.h"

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
  CLI::App app("Deal with the messages that `hitless exec` has set aside on this machine.", "hitless exec aside");
  app.require_subcommand(1);
  std::string application, file;
  std::vector<std::string> names;
  absl::Status outcome;
  const auto add = [&](const char* name, const char* help, std::function<absl::Status(aside::Store&)> command) {
    CLI::App* const subcommand = app.add_subcommand(name, help);
    subcommand->add_option("-a,--application", application, "Whose messages")->type_name("NAME");
    subcommand->add_option("--aside", file, "Or the file that `hitless exec` was given for them")->type_name("FILE");
    return subcommand->callback([&, command, makes_file = name == std::string_view("import")] {
      const auto from_environment = [](std::string& value, const char* variable) {
        if (const char* const text = getenv(variable)) value = text;
      };
      if (file.empty()) from_environment(file, "HITLESS_ASIDE");
      if (application.empty()) from_environment(application, "HITLESS_APPLICATION");
      if (file.empty() && application.empty()) throw CLI::RequiredError("--application or --aside");
      if (file.empty()) file = DefaultAsideFile(application);
      if (std::error_code error; !makes_file && !std::filesystem::exists(file, error)) {
        std::cerr << (error ? file + ": " + error.message() : "No message has been set aside in " + file) << ".\n";
        if (error || !names.empty()) throw CLI::RuntimeError(1);
        return;
      }
      absl::StatusOr<aside::Store> store = aside::Store::Open(file);
      outcome = store.ok() ? command(*store) : store.status();
    });
  };
  const auto for_some = [&](CLI::App* subcommand) { subcommand->add_option("names", names, "By default, all"); };
  const auto for_chosen = [&](CLI::App* subcommand) {
    CLI::Option_group* const which = subcommand->add_option_group("which");
    which->add_option("names", names, "These messages");
    which->add_flag("--all")->description("All of them");
    which->require_option(1);
  };
  for_some(add("list", "List them.", [&](auto& store) { return aside::List(store, names, std::cout); }));
  for_some(add("export", "Print each as a line of JSON.",
               [&](auto& store) { return aside::Export(store, names, std::cout); }));
  add("import", "Take such lines from the standard input, as after a takeover by the twin on this machine.",
      [&](auto& store) { return aside::Import(store, std::cin, std::cout); });
  for_chosen(add("feed", "Have them given to the program, or if they are unsent ones to the peer.",
                 [&](auto& store) { return aside::Feed(store, names, std::cout); }));
  for_chosen(add("drop", "Delete them.", [&](auto& store) { return aside::Drop(store, names, std::cout); }));
  try {
    app.parse(count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  if (!outcome.ok()) std::cerr << outcome.message() << ".\n";
  return outcome.ok() ? 0 : 1;
}

}  // namespace hitless::exec
