variable "command" {
  default = "true"
}

resource "terraform_data" "step" {
  triggers_replace = timestamp()

  provisioner "local-exec" {
    command = var.command
  }
}
