terraform {
  backend "s3" {
    bucket                      = "cache"
    key                         = "state"
    use_lockfile                = true
    use_path_style              = true
    skip_credentials_validation = true
    skip_requesting_account_id  = true
    skip_metadata_api_check     = true
  }
}

variable "command" {
  default = "true"
}

resource "terraform_data" "step" {
  triggers_replace = timestamp()

  provisioner "local-exec" {
    command = var.command
  }
}
