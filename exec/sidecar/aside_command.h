#pragma once

#include <filesystem>
#include <string>

namespace hitless::exec {

// Where an application's messages are set aside, unless the command line says otherwise.
std::filesystem::path DefaultAsideFile(const std::string& application);

// `hitless exec aside ...`. The first argument is the word `aside`. Returns the exit status.
int RunAsideCommand(int count, char** arguments);

}  // namespace hitless::exec
