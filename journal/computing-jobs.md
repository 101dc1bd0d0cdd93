# Jobs that compute
